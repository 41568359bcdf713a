# Traefik reads this file twice: as its static and as its dynamic configuration.
global:
  checkNewVersion: false
  sendAnonymousUsage: false
entryPoints:
  git:
    address: PROXY_ADDRESS
    transport:
      # Git silently resends a push that gets no response on a reused connection.
      keepAliveMaxRequests: 1
      respondingTimeouts:
        readTimeout: 0s
providers:
  file:
    filename: traefik.yaml
    watch: false

http:
  routers:
    git:
      rule: PathPrefix(`/`)
      service: packlog
  services:
    packlog:
      loadBalancer:
        servers:
          - url: INSTANCE_URL
