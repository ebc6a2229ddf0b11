package io.quorate.cluster.admin.importer;

import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.Endpoint;
import java.util.List;

/** The admin API for the imports of one group, served by its primary. Every command can be repeated. */
public final class ImportApi {
    /** For an unfinished import with the same id, replaces its source and rate limit, adds new tables, and resumes it if it has failed. */
    public static final Endpoint<StartRequest, ImportStatus> START =
            Endpoint.ofCommand("import/start", StartRequest.class, ImportStatus.class);

    public static final Endpoint<Empty, ImportList> LIST =
            Endpoint.ofQuery("import/list", Empty.class, ImportList.class);
    public static final Endpoint<ThrottleRequest, ImportStatus> THROTTLE =
            Endpoint.ofCommand("import/throttle", ThrottleRequest.class, ImportStatus.class);
    public static final Endpoint<ImportId, ImportStatus> VERIFY =
            Endpoint.ofCommand("import/verify", ImportId.class, ImportStatus.class);

    /** Has no effect until the import follows a reachable source. A long completion continues after the response. */
    public static final Endpoint<CompleteRequest, ImportStatus> COMPLETE =
            Endpoint.ofCommand("import/complete", CompleteRequest.class, ImportStatus.class);

    public static final Endpoint<ImportId, ImportStatus> CANCEL =
            Endpoint.ofCommand("import/cancel", ImportId.class, ImportStatus.class);

    private ImportApi() {}

    /**
     * An import to run.
     *
     * @param tablesOnly whether the database may have views, triggers, routines and events, which are not imported
     * @param jsonAsText whether a decimal, date, time or binary string in a JSON document may lose its type
     * @param maxRowsPerSecond the limit on rows that are copied or verified, or 0 for none
     */
    public record StartRequest(
            String id,
            String database,
            SourceOptions source,
            boolean tablesOnly,
            boolean jsonAsText,
            long maxRowsPerSecond) {}

    public record ThrottleRequest(String id, long maxRowsPerSecond) {}

    /**
     * The completion of an import.
     *
     * @param trustBinlog whether only the rows that the binary log has changed since the verification are compared
     * @param allowUnpersistedReadOnly whether the source may take writes again after its next restart
     */
    public record CompleteRequest(String id, boolean trustBinlog, boolean allowUnpersistedReadOnly) {}

    public record ImportId(String id) {}

    public record ImportList(List<ImportStatus> imports) {}
}
