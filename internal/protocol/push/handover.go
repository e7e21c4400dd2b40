package push

// HeaderHandover is "1" on a media playlist whose newest entry announces that the origin will move.
const HeaderHandover = "Livedge-Handover"
