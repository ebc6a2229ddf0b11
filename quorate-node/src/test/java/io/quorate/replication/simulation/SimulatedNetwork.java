package io.quorate.replication.simulation;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Delivers messages between machines, in order on each link unless a fault is set. */
final class SimulatedNetwork {
    private static final int MAX_MACHINE_COUNT = 16;
    private static final int PROGRESS_INTERVAL_MILLIS = 50;

    private static final class Link {
        boolean blocked;
        boolean dropsLargeMessages;
        long lastDeliveryMicros;
    }

    double lossProbability;
    double duplicationProbability;
    double reorderProbability;
    double slowTransferProbability;
    int latencyMicros = 200;

    private final Scheduler scheduler;
    private final List<Link> links = Stream.generate(Link::new)
            .limit(MAX_MACHINE_COUNT * MAX_MACHINE_COUNT)
            .toList();

    SimulatedNetwork(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    void blockLink(Machine sender, Machine recipient) {
        getLink(sender, recipient).blocked = true;
    }

    void unblockLink(Machine sender, Machine recipient) {
        getLink(sender, recipient).blocked = false;
    }

    void dropLargeMessages(Machine sender, Machine recipient) {
        getLink(sender, recipient).dropsLargeMessages = true;
    }

    void healLinks() {
        for (Link link : links) {
            link.blocked = false;
            link.dropsLargeMessages = false;
        }
    }

    boolean isConnected(Machine first, Machine second) {
        return !getLink(first, second).blocked && !getLink(second, first).blocked;
    }

    /** A delayed message reaches whichever process then runs on {@code recipient}. */
    void send(Machine sender, Machine recipient, boolean large, Consumer<NodeProcess> delivery) {
        Link link = getLink(sender, recipient);
        if (link.blocked || (large && link.dropsLargeMessages) || scheduler.drawChance(lossProbability)) {
            return;
        }
        Runnable action = () -> recipient.execute(delivery);
        if (scheduler.drawChance(duplicationProbability)) {
            scheduler.scheduleMillis(scheduler.drawLogUniform(3000), action);
        }
        if (scheduler.drawChance(reorderProbability)) {
            scheduler.scheduleMillis(scheduler.drawLogUniform(3000), action);
            return;
        }
        if (large && scheduler.drawChance(slowTransferProbability)) {
            startSlowTransfer(sender, recipient, scheduler.drawLogUniform(3000));
        }
        long nowMicros = scheduler.getNowMicros();
        link.lastDeliveryMicros =
                Math.max(link.lastDeliveryMicros, nowMicros + latencyMicros + scheduler.random.nextInt(latencyMicros));
        scheduler.scheduleMicros(link.lastDeliveryMicros - nowMicros, action);
    }

    /** Delays the link's next messages by {@code durationMillis}, during which both ends observe progress. */
    void startSlowTransfer(Machine sender, Machine recipient, long durationMillis) {
        Link link = getLink(sender, recipient);
        link.lastDeliveryMicros = Math.max(link.lastDeliveryMicros, scheduler.getNowMicros() + 1000 * durationMillis);
        for (long delayMillis = 0; delayMillis < durationMillis; delayMillis += PROGRESS_INTERVAL_MILLIS) {
            scheduler.scheduleMillis(delayMillis, () -> {
                if (!link.blocked) {
                    sender.execute(process -> process.reportTransferProgress(recipient));
                    recipient.execute(process -> process.reportTransferProgress(sender));
                }
            });
        }
    }

    private Link getLink(Machine sender, Machine recipient) {
        return links.get(sender.index * MAX_MACHINE_COUNT + recipient.index);
    }
}
