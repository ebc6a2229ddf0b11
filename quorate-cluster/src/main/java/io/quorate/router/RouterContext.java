package io.quorate.router;

import io.quorate.cluster.RouterConfig;
import io.quorate.cluster.security.Credentials;
import io.quorate.cluster.security.TlsContexts;
import io.quorate.mysql.server.ListenerLimits;

/** What the sessions and monitors of one router share. */
record RouterContext(
        RouterConfig config,
        Credentials credentials,
        TlsContexts tls,
        ListenerLimits limits,
        RouterMetrics metrics,
        NodeConnectionPool nodeConnections) {}
