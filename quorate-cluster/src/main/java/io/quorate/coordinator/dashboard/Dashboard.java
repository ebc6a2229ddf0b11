package io.quorate.coordinator.dashboard;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.quorate.base.OperationException;
import io.quorate.base.Parallel;
import io.quorate.cluster.admin.AdminClient;
import io.quorate.cluster.admin.ClusterClient;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.Endpoint;
import io.quorate.cluster.admin.GroupEvent;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.cluster.admin.migration.MigrationReport;
import io.quorate.cluster.http.HttpRoutes;
import io.quorate.cluster.http.WebResponse;
import io.quorate.cluster.status.ClusterReport;
import io.quorate.cluster.status.EventReader;
import io.quorate.cluster.status.GroupReport;
import io.quorate.cluster.status.Problem;
import io.quorate.coordinator.monitor.FleetMonitor;
import io.quorate.coordinator.monitor.RolloutMonitor;
import io.quorate.coordinator.monitor.TrafficSample;
import io.quorate.coordinator.rollout.RolloutOverview;
import io.quorate.platform.Resources;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Serves the dashboard's files and its data. The groups are asked for events and migrations only while a browser is
 * watching.
 */
public final class Dashboard {
    private static final Duration HISTORY_REFRESH_INTERVAL = Duration.ofSeconds(1);
    private static final Duration HISTORY_EXPIRY = Duration.ofSeconds(15);
    private static final int MAX_EVENT_COUNT = 50;
    private static final int MAX_FINISHED_MIGRATION_COUNT = 10;

    /**
     * The traffic, migrations and events are those of the selected group, or of the whole cluster.
     *
     * @param migrations all that are unfinished or need the operator
     * @param groupMigrations each group's part in those, from the group itself if it has started
     * @param outdatedRollouts the time of the last read, for each rollout whose state is unavailable
     */
    record Page(
            List<GroupReport> groups,
            List<Problem> problems,
            List<TrafficSample> traffic,
            List<MigrationReport> migrations,
            List<GroupMigration> groupMigrations,
            List<MigrationReport> finishedMigrations,
            Map<String, Instant> outdatedRollouts,
            List<GroupEvent> events) {}

    private record GroupHistory(List<GroupMigration> migrations, List<GroupEvent> events) {}

    private final FleetMonitor monitor;
    private final RolloutMonitor rollouts;
    private final AdminClient client;
    /** The last reply of each group's primary, which stays on the page while the group has none. */
    private final Map<String, List<GroupMigration>> lastMigrations = new ConcurrentHashMap<>();

    private final LoadingCache<String, GroupHistory> histories = Caffeine.newBuilder()
            .refreshAfterWrite(HISTORY_REFRESH_INTERVAL)
            .expireAfterWrite(HISTORY_EXPIRY)
            .executor(Thread::startVirtualThread)
            .build(this::readHistory);

    public Dashboard(FleetMonitor monitor, RolloutMonitor rollouts, AdminClient client) {
        this.monitor = monitor;
        this.rollouts = rollouts;
        this.client = client;
    }

    public void registerRoutes(HttpRoutes routes, String password) {
        routes.addProtectedPage("/", password, _ -> readResource("index.html", "text/html"));
        routes.addProtectedPage("/dashboard.css", password, _ -> readResource("dashboard.css", "text/css"));
        routes.addProtectedPage("/icon.svg", password, _ -> readResource("icon.svg", "image/svg+xml"));
        for (String script :
                List.of("dashboard.js", "elements.js", "groups.js", "migrations.js", "patch.js", "plot.js")) {
            routes.addProtectedPage("/" + script, password, _ -> readResource(script, "text/javascript"));
        }
        routes.addProtectedPage(
                Endpoint.PATH_PREFIX + "dashboard",
                password,
                request -> WebResponse.ofJson(
                        200, buildPage(request.findParameter("group").orElse(null))));
    }

    private Page buildPage(@Nullable String selectedGroup) {
        RolloutOverview overview = rollouts.getOverview();
        ClusterReport cluster =
                ClusterReport.fromView(monitor.getView()).addRolloutProblems(rollouts.listProblems(overview));
        List<String> shownGroups = cluster.groups().stream()
                .map(GroupReport::name)
                .filter(name -> selectedGroup == null || name.equals(selectedGroup))
                .toList();
        List<GroupHistory> shown = Parallel.mapAll(shownGroups, histories::get);
        List<GroupEvent> events = shown.stream()
                .flatMap(history -> history.events().stream())
                .sorted(Comparator.comparing(GroupEvent::time).reversed())
                .limit(MAX_EVENT_COUNT)
                .toList();
        List<GroupMigration> records =
                shown.stream().flatMap(history -> history.migrations().stream()).toList();
        boolean isOutdated = rollouts.isOutdated(overview);
        Instant readAt = overview.readAt();
        List<MigrationReport> reports = MigrationReport.mergeReports(
                        selectedGroup == null
                                ? overview.listAll()
                                : listUnstartedTasks(overview, selectedGroup, records),
                        records)
                .stream()
                .map(report -> report.groups().size() < shownGroups.size()
                        ? overview.markIfUnknown(report, isOutdated)
                        : report)
                .toList();
        Set<String> unsettledIds = selectedGroup == null
                ? overview.unsettled().stream().map(MigrationReport::id).collect(Collectors.toSet())
                : Set.of();
        Predicate<MigrationReport> isUnsettled =
                report -> !report.state().isFinished() || unsettledIds.contains(report.id());
        List<MigrationReport> unsettled = reports.stream().filter(isUnsettled).toList();
        return new Page(
                cluster.groups(),
                cluster.problems(),
                monitor.listTraffic(selectedGroup),
                unsettled,
                listGroupMigrations(unsettled, records),
                reports.reversed().stream()
                        .filter(isUnsettled.negate())
                        .sorted(Comparator.comparing(MigrationReport::computeEndTime)
                                .reversed())
                        .limit(MAX_FINISHED_MIGRATION_COUNT)
                        .toList(),
                isOutdated && readAt != null
                        ? unsettledIds.stream().collect(Collectors.toMap(id -> id, _ -> readAt))
                        : Map.of(),
                events);
    }

    private static List<GroupMigration> listGroupMigrations(
            List<MigrationReport> reports, List<GroupMigration> records) {
        Map<List<String>, GroupMigration> parts = new LinkedHashMap<>();
        reports.forEach(report -> report.groups().forEach(part -> parts.put(List.of(part.id(), part.group()), part)));
        records.forEach(migration -> parts.replace(List.of(migration.id(), migration.group()), migration));
        return List.copyOf(parts.values());
    }

    /** Returns the part for {@code group} of each rollout that the group's own {@code records} lack so far. */
    private static List<MigrationReport> listUnstartedTasks(
            RolloutOverview overview, String group, List<GroupMigration> records) {
        return overview.unsettled().stream()
                .filter(rollout ->
                        records.stream().noneMatch(migration -> migration.id().equals(rollout.id())))
                .flatMap(rollout -> rollout.groups().stream())
                .filter(task -> task.group().equals(group))
                .map(task -> MigrationReport.fromGroups(List.of(task)))
                .toList();
    }

    private GroupHistory readHistory(String group) {
        List<GroupEvent> events =
                EventReader.readEvents(client, monitor.findGroup(group).stream().toList());
        monitor.findPrimary(group)
                .flatMap(this::readMigrations)
                .ifPresent(migrations -> lastMigrations.put(group, migrations));
        return new GroupHistory(lastMigrations.getOrDefault(group, List.of()), events);
    }

    private Optional<List<GroupMigration>> readMigrations(GroupMember primary) {
        try {
            return Optional.of(
                    client.call(primary.httpAddress(), MigrationApi.LIST, Empty.INSTANCE, ClusterClient.STATUS_TIMEOUT)
                            .migrations());
        } catch (OperationException e) {
            // The group's problems on the same page report the unavailable primary.
            return Optional.empty();
        }
    }

    private static WebResponse readResource(String name, String mediaType) {
        return new WebResponse(200, mediaType + "; charset=utf-8", Resources.readResource(Dashboard.class, name));
    }
}
