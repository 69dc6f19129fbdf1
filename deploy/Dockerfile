# From the repository's root:
#   docker build -f deploy/Dockerfile --build-arg VERSION=v1.0.0 -t registry.example/mete:v1.0.0 .
#
# The image has no shell, so `mete agent --hook` needs another base, such as debian:stable-slim.

FROM golang:1.26 AS build
ARG VERSION
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY cmd cmd
COPY internal internal
RUN CGO_ENABLED=0 go build -trimpath -ldflags "-s -w -X mete/internal/cli.release=$VERSION" -o /mete ./cmd/mete

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /mete /mete
ENTRYPOINT ["/mete"]
