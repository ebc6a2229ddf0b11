package io.quorate.router;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.quorate.mysql.server.ListenerLimits;

/** The router's Prometheus counters. */
record RouterMetrics(Counter commands, Counter retries, Counter holds, Counter refusals) {
    static RouterMetrics register(PrometheusRegistry registry, ListenerLimits limits) {
        GaugeWithCallback.builder()
                .name("quorate_router_connections")
                .help("Open client connections")
                .callback(gauge -> gauge.call(limits.getConnectionCount()))
                .register(registry);
        return new RouterMetrics(
                registerCounter(registry, "commands", "MySQL commands received"),
                registerCounter(registry, "retries", "Requests sent again after a refusal or a lost response"),
                registerCounter(registry, "holds", "Waits of a request for a node that can serve it"),
                registerCounter(registry, "refusals", "Requests that failed because no node could serve them"));
    }

    private static Counter registerCounter(PrometheusRegistry registry, String name, String help) {
        return Counter.builder()
                .name("quorate_router_" + name + "_total")
                .help(help)
                .withoutExemplars()
                .register(registry);
    }
}
