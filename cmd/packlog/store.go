package main

// storeFlags is embedded by the commands that use the bucket.
type storeFlags struct {
	Store      string `required:"" placeholder:"s3://BUCKET/PREFIX" help:"Bucket and key prefix that hold all state."`
	S3Endpoint string `name:"s3-endpoint" placeholder:"URL" help:"Endpoint of an S3-compatible store. The default is AWS."`
}
