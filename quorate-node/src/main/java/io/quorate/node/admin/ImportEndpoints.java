package io.quorate.node.admin;

import static io.quorate.node.migration.PrimaryRequests.runOnPrimary;

import io.quorate.cluster.admin.importer.ImportApi;
import io.quorate.cluster.http.HttpRoutes;
import io.quorate.commit.CommitService;
import io.quorate.importer.ImportService;

/** Serves {@link ImportApi} on the primary. */
public final class ImportEndpoints {
    private ImportEndpoints() {}

    public static void registerRoutes(HttpRoutes routes, CommitService commits, ImportService imports) {
        imports.registerMetrics(routes.getRegistry());
        routes.addEndpoint(
                ImportApi.START, request -> runOnPrimary(commits, epoch -> imports.startImport(epoch, request)));
        routes.addEndpoint(
                ImportApi.LIST, _ -> runOnPrimary(commits, _ -> new ImportApi.ImportList(imports.listImports())));
        routes.addEndpoint(
                ImportApi.THROTTLE, request -> runOnPrimary(commits, epoch -> imports.throttleImport(epoch, request)));
        routes.addEndpoint(
                ImportApi.VERIFY, request -> runOnPrimary(commits, epoch -> imports.verifyImport(epoch, request.id())));
        routes.addEndpoint(ImportApi.COMPLETE, request -> runOnPrimary(commits, _ -> imports.completeImport(request)));
        routes.addEndpoint(
                ImportApi.CANCEL, request -> runOnPrimary(commits, epoch -> imports.cancelImport(epoch, request.id())));
    }
}
