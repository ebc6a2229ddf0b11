package io.quorate.node.metrics;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.quorate.sql.api.DigestSummary;
import io.quorate.sql.session.SlowQueryLog;
import io.quorate.sql.session.SqlEngine;
import java.util.function.ToDoubleFunction;

/** Exports the totals of statements by digest. Anyone can read metrics, so they have the digest's id and not its text. */
public final class StatementMetrics {
    private StatementMetrics() {}

    public static void registerMetrics(PrometheusRegistry registry, SqlEngine engine, SlowQueryLog slowQueries) {
        registerCounter(registry, engine, "quorate_statements_total", "Finished statements", DigestSummary::count);
        registerCounter(
                registry, engine, "quorate_statement_errors_total", "Failed statements", DigestSummary::errorCount);
        registerCounter(
                registry,
                engine,
                "quorate_statement_seconds_total",
                "Time from the arrival of statements to their replies",
                summary -> summary.totalNanos() / 1e9);
        registerCounter(
                registry,
                engine,
                "quorate_statement_rows_total",
                "Rows that statements sent or affected",
                summary -> summary.sentRowCount() + summary.affectedRowCount());
        BlockReadMetrics.registerCounter(
                registry,
                "quorate_slow_statements_total",
                "Statements that took at least slow_query_milliseconds",
                slowQueries::getStatementCount);
    }

    private static void registerCounter(
            PrometheusRegistry registry,
            SqlEngine engine,
            String name,
            String help,
            ToDoubleFunction<DigestSummary> value) {
        CounterWithCallback.builder()
                .name(name)
                .help(help)
                .labelNames("digest")
                .callback(counter -> engine.listDigests()
                        .forEach(summary -> counter.call(
                                value.applyAsDouble(summary), summary.digest().id())))
                .register(registry);
    }
}
