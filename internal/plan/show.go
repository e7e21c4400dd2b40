package plan

// ShowInterrupted is the ChannelReport.ShowState of a replica that knows of no origin for a running show.
const ShowInterrupted = "interrupted"
