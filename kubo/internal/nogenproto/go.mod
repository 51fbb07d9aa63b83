// An empty module. See go.work.
module google.golang.org/genproto

go 1.26
