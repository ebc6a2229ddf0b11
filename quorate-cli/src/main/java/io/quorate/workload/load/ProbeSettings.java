package io.quorate.workload.load;

import io.quorate.workload.client.GroupEndpoints;
import io.quorate.workload.client.PrimaryLocator;
import io.quorate.workload.client.SqlEndpoint;
import io.quorate.workload.table.TableModel;

/** What every {@link GroupMonitor} of a run needs to read the heartbeat and to classify layouts. */
public record ProbeSettings(int heartbeatRowId, long sourceSignature, long targetSignature) {
    static ProbeSettings prepareProbes(GroupEndpoints endpoints, TableModel model) {
        SqlEndpoint primary = PrimaryLocator.findPrimary(endpoints.nodes());
        LayoutClassifier classifier = LayoutClassifier.create(primary, model);
        return new ProbeSettings(
                Heartbeat.createTable(primary), classifier.sourceSignature(), classifier.targetSignature());
    }
}
