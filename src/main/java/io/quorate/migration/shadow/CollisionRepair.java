package io.quorate.migration.shadow;

import static io.quorate.migration.shadow.DeltaFormat.KEY_PREFIX_BYTES;

import io.quorate.migration.pacing.Throttle.WorkMeter;
import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.schema.codec.IndexKeyEncoder;
import io.quorate.store.Keyspace;
import io.quorate.store.ReadView;
import io.quorate.store.bulk.KeyspaceView;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Gatherers;

/**
 * Restores the rows that the delta deleted by mistake. While two source rows have the same new primary key they share
 * shadow entries, and the tombstones of the row that gives up the key also remove the entries of the other.
 */
final class CollisionRepair {
    private static final int SUSPECTS_PER_STEP = 64;

    private final BuildContext context;
    private final Part keyOwners;

    CollisionRepair(BuildContext context) {
        this.context = context;
        keyOwners = context.layout().parts().getLast();
    }

    /** Requires that the whole delta has been applied. */
    void repairVacatedKeys() throws IOException {
        BuildState state = context.capture().getState();
        for (int generation = 0; generation <= state.generation(); generation++) {
            Keyspace deltaKeyspace = context.keyspaces().getDelta(generation);
            String name = "repair-" + state.stepId() + "-" + generation;
            List<KeyRange> ranges =
                    context.planRanges(name, deltaKeyspace, DeltaFormat.getRange(generation, keyOwners.number()));
            context.workers()
                    .runAll(
                            ranges,
                            (number, range) -> context.tasks()
                                    .runTask(
                                            name + "-" + number,
                                            (meter, _) -> repairRange(deltaKeyspace, range, meter)));
        }
    }

    private void repairRange(Keyspace deltaKeyspace, KeyRange range, WorkMeter meter) throws IOException {
        IndexKeyEncoder encoder = new IndexKeyEncoder(context.layout().plan().target());
        List<Suspect> suspects = new ArrayList<>();
        try (ReadView view = context.openReadView();
                EntryCursor delta = KeyspaceView.of(view, deltaKeyspace).openCursor(range)) {
            KeyspaceView owners = KeyspaceView.of(view, context.keyspaces().getKeyspace(keyOwners));
            while (delta.advance()) {
                if (DeltaFormat.isTombstone(delta)) {
                    int length = encoder.getIndexColumnsLength(
                            0, delta.getArray(), KEY_PREFIX_BYTES, delta.getKeyLength() - KEY_PREFIX_BYTES);
                    byte[] newKey = Arrays.copyOfRange(delta.getArray(), KEY_PREFIX_BYTES, KEY_PREFIX_BYTES + length);
                    if (owners.hasKeyWithPrefix(newKey)) {
                        suspects.add(new Suspect(Suspect.Kind.VACATED, keyOwners.number(), newKey));
                    }
                }
                meter.recordEntry(delta.getKeyLength());
            }
        }
        if (!suspects.isEmpty()) {
            suspects.stream().gather(Gatherers.windowFixed(SUSPECTS_PER_STEP)).forEach(context::reportSuspects);
            context.environment().store().flush();
        }
    }
}
