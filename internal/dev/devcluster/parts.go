package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/dev/faultproxy"
	"github.com/veltrane/packlog/internal/transport/auth"
)

const (
	anyLoopbackPort = "127.0.0.1:0"
	tokenLifetime   = 30 * 24 * time.Hour
)

// defineProcesses chooses the addresses, arguments and variables of every part.
func (c *Cluster) defineProcesses() (err error) {
	if c.group, err = startProcessGroup(); err != nil {
		return err
	}
	for _, define := range []func() error{c.defineStore, c.defineProxy, c.defineKey, c.defineInstances, c.defineBalancer} {
		if err := define(); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) newProcess(name, address, readyPath string, arguments ...string) *Process {
	url := "http://" + address
	if host, port, _ := net.SplitHostPort(address); host == "" || net.ParseIP(host).IsUnspecified() {
		url = "http://127.0.0.1:" + port
	}
	return &Process{
		Name:        name,
		URL:         url,
		LogPath:     filepath.Join(c.logDirectory, name+".log"),
		group:       c.group,
		arguments:   arguments,
		environment: getEnvironmentWithout("PACKLOG_", "AWS_", "MINIO_"),
		readyURL:    url + readyPath,
	}
}

// getEnvironmentWithout returns this process's variables, except those with one of prefixes.
func getEnvironmentWithout(prefixes ...string) []string {
	return slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(variable, prefix) })
	})
}

func (c *Cluster) defineStore() (err error) {
	if c.storeAddress = c.options.ExternalStore; c.storeAddress != "" {
		return nil
	}
	if c.storeAddress, err = c.ports.reserveAddress(anyLoopbackPort); err != nil {
		return err
	}
	if c.options.MinIOBinary == "" {
		c.storeDirectory = filepath.Join(c.directory, "store")
		c.store = c.newProcess("store", c.storeAddress, StoreHealthPath,
			c.options.Binary, "dev-store", "--listen", c.storeAddress, "--data", c.storeDirectory)
		if c.options.SyncsWrites {
			c.store.arguments = append(c.store.arguments, "--sync")
		}
		return nil
	}
	c.storeDirectory = filepath.Join(c.directory, "minio")
	c.store = c.newProcess("store", c.storeAddress, "/minio/health/cluster",
		c.options.MinIOBinary, "server", "--quiet", "--address", c.storeAddress,
		"--certs-dir", filepath.Join(c.directory, "minio-certificates"), c.storeDirectory)
	c.store.environment = append(c.store.environment,
		"MINIO_ROOT_USER="+AccessKey, "MINIO_ROOT_PASSWORD="+SecretKey, "MINIO_UPDATE=off", "MINIO_BROWSER=off")
	if c.options.SyncsWrites {
		c.store.environment = append(c.store.environment, "MINIO_FS_OSYNC=on")
	}
	return os.MkdirAll(filepath.Join(c.storeDirectory, Bucket), 0o750)
}

func (c *Cluster) defineProxy() error {
	address, err := c.ports.reserveAddress(anyLoopbackPort)
	if err != nil {
		return err
	}
	controlAddress, err := c.ports.reserveAddress(anyLoopbackPort)
	if err != nil {
		return err
	}
	c.proxy = c.newProcess("proxy", controlAddress, faultproxy.StatsPath,
		c.options.Binary, "dev-proxy", "--listen", address, "--control-listen", controlAddress, "--upstream", c.storeAddress)
	c.proxyControlURL = c.proxy.URL
	c.Proxy = faultproxy.NewClient(c.proxyControlURL)
	c.clientEnvironment = map[string]string{
		"PACKLOG_STORE":             "s3://" + Bucket,
		"PACKLOG_S3_ENDPOINT":       "http://" + address,
		"PACKLOG_STORE_IS_DURABLE":  "true", // The store syncs its writes if its data outlives the cluster.
		"AWS_ACCESS_KEY_ID":         AccessKey,
		"AWS_SECRET_ACCESS_KEY":     SecretKey,
		"AWS_REGION":                Region,
		"AWS_EC2_METADATA_DISABLED": "true",
	}
	if !c.options.ServesTLS {
		return nil
	}
	certificatePath := filepath.Join(c.directory, "proxy.pem")
	c.proxy.arguments = append(c.proxy.arguments, "--certificate", certificatePath)
	c.clientEnvironment["PACKLOG_S3_ENDPOINT"], c.clientEnvironment["AWS_CA_BUNDLE"] = "https://"+address, certificatePath
	return writeCertificate(certificatePath)
}

// defineKey loads the data directory's signing key, or generates it, and signs the admin token.
func (c *Cluster) defineKey() error {
	signingKeyPath := filepath.Join(c.directory, "token.key")
	verificationKeyPath := signingKeyPath + ".pub"
	_, err := auth.GenerateKeyFiles(signingKeyPath, verificationKeyPath)
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	c.clientEnvironment["PACKLOG_SIGNING_KEY"] = signingKeyPath
	c.clientEnvironment["PACKLOG_VERIFICATION_KEY"] = verificationKeyPath
	c.token, err = c.SignAdminToken("dev")
	return err
}

// SignAdminToken returns a token of subject with admin scope on every repository.
func (c *Cluster) SignAdminToken(subject string) (string, error) {
	key, err := auth.LoadSigningKey(c.clientEnvironment["PACKLOG_SIGNING_KEY"])
	if err != nil {
		return "", err
	}
	return auth.SignToken(key, &auth.Grant{
		Subject: subject, Scope: auth.ScopeAdmin, Repositories: []string{auth.AllRepositories},
		IssuedAt: time.Now(), ExpiresAt: time.Now().Add(tokenLifetime),
	})
}

// GetInstanceName returns the name by which the fault proxy knows the instance at index.
func GetInstanceName(index int) string { return fmt.Sprintf("instance-%d", index) }

func (c *Cluster) defineInstances() error {
	// The cluster's variables override inherited ones, which may name a production bucket.
	environment := slices.Concat(getResourceLimits(c.options.InstanceCount),
		getEnvironmentWithout("AWS_"), formatEnvironment(c.clientEnvironment), c.options.Env)
	for index := range c.options.InstanceCount {
		address, err := c.ports.reserveAddress(anyLoopbackPort)
		if err != nil {
			return err
		}
		name := GetInstanceName(index)
		instance := &Instance{
			Process:        c.newProcess(name, address, "/readyz", c.options.Binary, "serve", "--listen", address),
			CacheDirectory: filepath.Join(c.directory, "caches", name),
		}
		instance.environment = slices.Concat(environment, []string{"AWS_SDK_UA_APP_ID=" + name, "PACKLOG_CACHE_DIRECTORY=" + instance.CacheDirectory})
		c.Instances = append(c.Instances, instance)
	}
	return nil
}

// getResourceLimits returns the variables that give each of many instances a
// share of one machine, as a container's limits would. A Go process that assumes
// that it owns every core spends most of its time waking idle threads, and 200
// default caches add up to 100 GiB of memory. Inherited variables override them.
func getResourceLimits(instanceCount int) []string {
	const (
		oversubscription, minThreadCount = 4, 2
		// Up to maxUnlimitedCount instances keep the default cache sizes.
		maxUnlimitedCount            = 32
		totalMemoryMiB, totalDiskMiB = 16 << 10, 16 << 10
	)
	coreCount := runtime.GOMAXPROCS(0)
	limits := []string{fmt.Sprint("GOMAXPROCS=", min(coreCount, max(minThreadCount, oversubscription*coreCount/max(instanceCount, 1))))}
	if instanceCount > maxUnlimitedCount {
		limits = append(limits,
			fmt.Sprintf("PACKLOG_MEMORY_CACHE_SIZE=%dMiB", totalMemoryMiB/instanceCount),
			fmt.Sprintf("PACKLOG_DISK_CACHE_SIZE=%dMiB", totalDiskMiB/instanceCount))
	}
	return limits
}

func (c *Cluster) defineBalancer() error {
	if len(c.Instances) == 0 {
		return nil
	}
	address, err := c.ports.reserveAddress(cmp.Or(c.options.Listen, anyLoopbackPort))
	if err != nil {
		return err
	}
	arguments := []string{c.options.Binary, "dev-balancer", "--listen", address}
	for _, instance := range c.Instances {
		arguments = append(arguments, instance.URL)
	}
	c.balancer = c.newProcess("balancer", address, "/livez", arguments...)
	return nil
}
