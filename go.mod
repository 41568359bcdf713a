module github.com/veltrane/packlog

go 1.26
