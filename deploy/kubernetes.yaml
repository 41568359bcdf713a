# Untested: no Kubernetes cluster was available. Replace BUCKET, PREFIX, the role and the image, then:
#   kubectl create configmap packlog-keys --from-file=token.key.pub
#   kubectl apply -f deploy/kubernetes.yaml
apiVersion: v1
kind: ServiceAccount
metadata:
  name: packlog
  annotations:
    eks.amazonaws.com/role-arn: arn:aws:iam::111122223333:role/packlog # Has deploy/iam-policy.json.
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: packlog
spec:
  selector:
    matchLabels: { app: packlog }
  template:
    metadata:
      labels: { app: packlog }
    spec:
      serviceAccountName: packlog
      enableServiceLinks: false # They would add unrelated PACKLOG_* variables.
      dnsConfig:
        options: [{ name: ndots, value: "2" }] # With the default of 5, each lookup of the store first tries every search domain.
      terminationGracePeriodSeconds: 330 # Above the drain delay plus the drain timeout.
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: packlog
          image: registry.example.com/packlog:v0.4.0
          env:
            - { name: AWS_REGION, value: us-east-1 }
            - { name: PACKLOG_STORE, value: "s3://BUCKET/PREFIX" }
            - { name: PACKLOG_VERIFICATION_KEY, value: /etc/packlog/token.key.pub }
            - { name: PACKLOG_CACHE_DIRECTORY, value: /tmp/cache }
            - { name: PACKLOG_DRAIN_DELAY, value: 15s } # Above the time that the load balancer needs to remove a pod.
          ports:
            - { name: http, containerPort: 8080 }
          startupProbe:
            httpGet: { path: /livez, port: http }
            periodSeconds: 1
            failureThreshold: 86400 # The port is closed while the instance waits for the store. A restart would only add a backoff.
          livenessProbe:
            httpGet: { path: /livez, port: http }
            timeoutSeconds: 5
          readinessProbe:
            httpGet: { path: /readyz, port: http }
            periodSeconds: 2
          # packlog divides the memory limit: 2 GiB for working requests and maintenance, 800 MiB for caches, and the
          # rest for waiting requests and garbage. The CPU limit sets GOMAXPROCS, within which pushes have priority.
          # The disk holds --disk-cache-size (10 GiB), --spool-size (16 GiB) and the log.
          resources:
            requests: { cpu: "4", memory: 4Gi, ephemeral-storage: 30Gi }
            limits: { cpu: "4", memory: 4Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: keys, mountPath: /etc/packlog, readOnly: true }
            - { name: scratch, mountPath: /tmp }
      volumes:
        - name: keys
          configMap: { name: packlog-keys }
        - name: scratch
          emptyDir: {}
---
apiVersion: v1
kind: Service
metadata:
  name: packlog
spec:
  selector: { app: packlog }
  ports:
    - { name: http, port: 80, targetPort: http }
---
# For haproxy.cfg: PACKLOG_SRV_NAME=_http._tcp.packlog-instances.NAMESPACE.svc.cluster.local
apiVersion: v1
kind: Service
metadata:
  name: packlog-instances
spec:
  clusterIP: None
  selector: { app: packlog }
  ports:
    - { name: http, port: 8080, targetPort: http }
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: packlog
spec:
  scaleTargetRef: { apiVersion: apps/v1, kind: Deployment, name: packlog }
  minReplicas: 3
  maxReplicas: 200 # More instances do not help when the store is the limit, and haproxy.cfg holds 256 by default.
  metrics:
    - type: Resource
      resource: { name: cpu, target: { type: Utilization, averageUtilization: 60 } }
    # Requests that wait for memory, disk or a turn. It needs prometheus-adapter with this rule; otherwise delete it, or no pod is ever removed.
    #   - seriesQuery: packlog_admission_waiting{namespace!="",pod!=""}
    #     resources: { template: <<.Resource>> }
    #     metricsQuery: sum(avg_over_time(<<.Series>>{<<.LabelMatchers>>}[1m])) by (<<.GroupBy>>)
    - type: Pods
      pods: { metric: { name: packlog_admission_waiting }, target: { type: AverageValue, averageValue: "4" } }
  behavior:
    scaleDown: # A removed pod takes its caches with it.
      stabilizationWindowSeconds: 600
      policies: [{ type: Percent, value: 10, periodSeconds: 60 }]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: packlog
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: packlog }
