# Finding the metadata leader

Operator commands matter most when machines are down, and a machine without power refuses no connection: it is
silent. Trying members in turn, or following a leader hint, costs one timeout per silent member. That timeout cannot
be short, because a real answer such as a diagnosis can take a second. A probe before each request would avoid this,
at the cost of a round trip and a cached leader that can go stale.

The client instead sends every request to all members at once, with one retry loop each, and takes the first answer
that is not 503. Followers only decline, and every request is safe to repeat, so the cost is two to four wasted
requests per call. The alternatives were not built or measured.
