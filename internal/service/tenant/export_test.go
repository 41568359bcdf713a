package tenant

var GetShard = getShard
