package plan

// ShowInterrupted is the ChannelReport.ShowState of a replica that knows of no origin for a running show.
const ShowInterrupted = "interrupted"

// ShowRunning is the ChannelReport.ShowState of a replica that knows of another node as the origin of a running show.
const ShowRunning = "running"
