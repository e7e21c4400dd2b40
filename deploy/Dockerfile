# From the repository root:
#   docker build -f deploy/Dockerfile -t livedge .
#   docker run --network host --user "$(id -u)" -v "$PWD/livedge-cluster/nodes/NODE:/node" livedge
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /livedge ./cmd/livedge

# WHIP's Opus, thumbnails and transcoding need ffmpeg with libx264.
FROM debian:12-slim
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates ffmpeg && rm -rf /var/lib/apt/lists/*
USER 65532:65532
COPY --from=build /livedge /usr/local/bin/livedge
ENTRYPOINT ["/usr/local/bin/livedge"]
CMD ["node", "--config", "/node/node.yaml"]
