package access

import "context"

type callerKey struct{}

// WithCaller returns the context of a request of caller. What is collected under it omits the logs that caller may not see.
func WithCaller(ctx context.Context, caller Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, caller)
}

// FindCaller returns the argument of WithCaller. A process that acts for itself has none.
func FindCaller(ctx context.Context) (caller Caller, isFound bool) {
	caller, isFound = ctx.Value(callerKey{}).(Caller)
	return caller, isFound
}
