package stage

// Compact frees the payloads of an index record from which no later stage
// starts. Encode builds them again if they are needed. A node that sends only
// FormPackaged sets isPackagedOnly, and then keeps no payload beside the packaged audio.
func (p *Part) Compact(isPackagedOnly bool) {
	if p.record == nil {
		return
	}
	// A record that arrived packaged has its audio inside that payload.
	keepsOriginal := !isPackagedOnly || p.recordForm != FormPackaged || p.payloads[FormSaved] == nil && p.payloads[FormExtracted] == nil
	for form, payload := range p.payloads {
		if payload != nil && keepsOriginal {
			keepsOriginal = false
		} else {
			p.payloads[form] = nil
		}
	}
}
