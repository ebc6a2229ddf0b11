package io.quorate.replication.simulation;

import io.quorate.migration.Controls;
import java.util.*;
import org.junit.jupiter.api.Test;

class ZoneLossScenarioTest {
    @Test
    void explore() {
        for (int mode = 0; mode < 8; mode++) {
            List<long[]> gaps = new ArrayList<>();
            for (long seed = 0; seed < 300; seed++) {
                long gap;
                try { gap = run(seed, mode); } catch (AssertionError e) { gap = 99999; }
                gaps.add(new long[] {gap, seed});
            }
            gaps.sort(Comparator.comparingLong(g -> g[0]));
            System.out.printf("MODE %d median=%d p90=%d p99=%d max=%d seed=%d%n", mode, gaps.get(150)[0], gaps.get(270)[0], gaps.get(296)[0], gaps.getLast()[0], gaps.getLast()[1]);
        }
    }

    static void stall(SimulatedGroup g, Machine m, int max) {
        g.scheduler.scheduleMillis(g.scheduler.drawLogUniform(max) , () -> {
            NodeProcess p = m.process;
            if (p != null) p.pause();
            g.scheduler.scheduleMillis(g.scheduler.drawLogUniform(max), () -> { if (p != null) p.resume(); stall(g, m, max); });
        });
    }

    static void write(SimulatedGroup g, boolean migrate, int[] n) {
        Machine p = g.findPrimary();
        if (p != null) {
            g.submitWrite(p, WriteKind.PLAIN);
            if (migrate && n[0]++ % 40 == 0) p.execute(q -> { if (q.store.getTables().layout().findQueueHead() == null) MigrationOperator.submitMigration(q, "m" + n[0], false, new Controls(false, 0, false)); });
        }
        g.scheduler.scheduleMillis(20, () -> write(g, migrate, n));
    }

    // 0 plain, 1 migrations, 2 stalls 400, 3 stalls 1500, 4 slow fsync, 5 third node restarts, 6 third node and migrations
    static long run(long seed, int mode) {
        SimulatedGroup g = new SimulatedGroup(seed, 5);
        g.createGroup();
        g.waitUntil("x", () -> g.machines.stream().allMatch(m -> g.hasCaughtUp(m, 1)));
        write(g, mode == 1 || mode == 6, new int[1]);
        g.scheduler.runFor(1500 + g.scheduler.random.nextInt(1000));
        Machine p = g.waitForPrimary();
        List<Machine> rest = new ArrayList<>(g.machines);
        rest.remove(p);
        Collections.shuffle(rest, g.scheduler.random);
        p.process.pause();
        if (mode != 7) rest.removeFirst().process.pause();
        for (Machine m : rest) {
            if (mode == 2) stall(g, m, 400);
            if (mode == 3) stall(g, m, 1500);
            if (mode == 4 || mode == 7) m.syncMicros = 1000L * (1 + g.scheduler.random.nextInt(750));
        }
        if (mode == 5 || mode == 6) {
            g.scheduler.runFor(g.scheduler.random.nextInt(1200));
            rest.getFirst().crash();
            g.scheduler.runFor(g.scheduler.drawLogUniform(8000));
            rest.getFirst().start();
        }
        long start = g.scheduler.getNowMillis(), count = g.checker.getAcknowledgedCount();
        g.waitUntil("write", () -> g.checker.getAcknowledgedCount() > count);
        return g.scheduler.getNowMillis() - start;
    }
}
