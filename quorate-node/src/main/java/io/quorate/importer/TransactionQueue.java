package io.quorate.importer;

import io.quorate.importer.source.BinlogDecoder;
import io.quorate.importer.source.BinlogStream;
import io.quorate.importer.source.SourceTransaction;
import java.util.ArrayList;
import java.util.List;

/** Reads the binary log on its own thread, a bounded distance ahead of one consumer. */
final class TransactionQueue {
    private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 64;
    private static final int TRANSACTION_OVERHEAD_BYTES = 128;

    private final BinlogStream stream;
    private List<SourceTransaction> transactions = new ArrayList<>();
    private long queuedBytes;

    private TransactionQueue(BinlogStream stream) {
        this.stream = stream;
    }

    /** Starts reading the transactions that are not in {@code gtids}. */
    static TransactionQueue startReading(RunContext context, String gtids) {
        BinlogStream stream = new BinlogStream(context.source());
        TransactionQueue queue = new TransactionQueue(stream);
        BinlogDecoder decoder = new BinlogDecoder(context.schema().database(), context.tables(), transaction -> {
            context.scope().waitUntil(queue::hasCapacity);
            queue.addTransaction(transaction);
        });
        context.scope().addCleanup(stream::close);
        context.scope().startThread("binlog", () -> stream.readEvents(gtids, decoder));
        return queue;
    }

    boolean isSourceIdle() {
        return stream.isIdle();
    }

    private synchronized boolean hasCapacity() {
        return queuedBytes < MAX_BYTES;
    }

    private synchronized void addTransaction(SourceTransaction transaction) {
        transactions.add(transaction);
        queuedBytes += TRANSACTION_OVERHEAD_BYTES + transaction.memoryBytes();
    }

    synchronized List<SourceTransaction> takeTransactions() {
        List<SourceTransaction> taken = transactions;
        transactions = new ArrayList<>();
        queuedBytes = 0;
        return taken;
    }
}
