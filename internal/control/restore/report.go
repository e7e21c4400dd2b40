package restore

import (
	"fmt"
	"strings"
	"time"

	"github.com/sobel-market/livedge/internal/node/registry"
)

// maxListedNames bounds each list in a report.
const maxListedNames = 20

func formatNames(names []string) string {
	if len(names) > maxListedNames {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNames], ", "), len(names)-maxListedNames)
	}
	return strings.Join(names, ", ")
}

// FormatReport returns what the operator must know and do after the restore.
func (r *Result) FormatReport() string {
	var report strings.Builder
	writeList := func(label string, names []string, advice string) {
		if len(names) > 0 {
			fmt.Fprintf(&report, "%s (%d): %s\n", label, len(names), formatNames(names))
			if advice != "" {
				fmt.Fprintf(&report, "  %s\n", advice)
			}
		}
	}
	fmt.Fprintf(&report, "Restored as cluster_id %d. Channels continue from generation %d.\n", r.ClusterID, r.GenerationFloor)
	if !r.LastChannelChange.IsZero() {
		fmt.Fprintf(&report, "The backup's last creation, end, deletion or new generation of a channel was at %s.\n", r.LastChannelChange.UTC().Format(time.RFC3339))
	}
	report.WriteString("\n")
	writeList("Channels", r.Channels, "")
	writeList("Suspended stream keys", r.SuspendedChannels, "Hosts are refused until POST /v1/channels/ID/stream-key sets a key.")
	if r.SuspendsViewers && len(r.Channels) > 0 {
		report.WriteString("Viewers' access is suspended, because no regional directory is as new as the backup.\n" +
			"  A public channel is private until it gets a stream key or a PATCH of private. Earlier playback tokens are void.\n")
	}
	writeList("Channels that were deleted after the backup, and exist again, ended and private", r.UndeletedChannels,
		"The API reads their recordings again, as far as the disks still have the parts. Delete them again, or reopen them with a new stream key or PATCH /v1/channels/ID. Only a PATCH makes them public.")
	writeList("Channels that were created after the backup, and are dropped", r.DroppedChannels, "To keep them, restore from a regional node's directory.v1.json.gz.")
	writeList("Nodes at new addresses", r.MovedNodes, "")
	writeList("Nodes that only members.json has, now members", r.AddedNodes, "")
	writeList("Nodes that only the backup has, now removed", r.RemovedNodes, "")
	writeList("Nodes that the backup had removed, still removed", r.FormerNodes, "PUT /v1/nodes/NAME registers one again.")
	writeList("Channels with fewer than two replicas among the members", r.StrandedChannels, "Add their nodes to the topology and restore again, or delete and create these channels.")

	report.WriteString("\nChanges after the backup are undone. Repeat these, if there were any:\n")
	if len(r.SuspendedChannels) < len(r.Channels) {
		report.WriteString("- Replacements and revocations of stream keys: a key that is not suspended publishes again.\n")
	}
	if r.HasNewerDirectory {
		report.WriteString("- Ends, deletions, revocations of subjects and changes to private, if they are later than the regional nodes' directories. Those in them are kept.\n")
	} else if r.SuspendsViewers {
		report.WriteString("- Ends, deletions, revocations of subjects and changes to private: do so before a channel gets its stream key.\n")
	} else {
		report.WriteString("- Revocations of subjects and changes to private: those viewers have access again. Replacing playback-key voids all tokens.\n" +
			"- Ends and deletions of channels.\n")
	}
	report.WriteString("- Drains and removals of nodes: a node that members.json lists is a member again.\n" +
		"- Changes to the webhook, its secret and placement.\n" +
		"- Rotations of api-token, playback-key and ca.pem, if the state directory is from a backup too.\n")
	if !r.HasRegionalDirectory {
		report.WriteString("\nIf a regional node's disk has survived, run this again with --again and --regional-directory before you\n" +
			"start the nodes. That keeps later ends and withdrawals of access, and the recordings of later generations.\n")
	}

	fmt.Fprintf(&report, "\nNext, start the nodes. On real machines, first copy members.json to every node,\nand each of these to the data_dir of its member, as %s:\n", registry.RestoredLogName)
	for _, path := range r.RestoredLogs {
		fmt.Fprintf(&report, "  %s\n", path)
	}
	return report.String()
}
