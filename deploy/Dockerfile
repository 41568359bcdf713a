# Untested: no container runtime was available. Build from the repository's root:
#   docker build -f deploy/Dockerfile --build-arg VERSION=v0.4.0 -t packlog .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG VERSION
RUN CGO_ENABLED=0 go build -tags nogateway -trimpath -ldflags "-X main.version=${VERSION}" -o /packlog ./cmd/packlog

FROM gcr.io/distroless/static-debian12:nonroot
COPY --from=build /packlog /usr/local/bin/packlog
ENV PACKLOG_LISTEN=:8080
EXPOSE 8080
ENTRYPOINT ["/usr/local/bin/packlog"]
CMD ["serve"]
