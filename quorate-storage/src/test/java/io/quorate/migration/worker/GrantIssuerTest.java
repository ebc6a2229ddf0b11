package io.quorate.migration.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.worker.WorkerMessage.Grant;
import io.quorate.migration.worker.WorkerMessage.Usage;
import io.quorate.platform.IoBudget;
import io.quorate.platform.IoBudget.Kind;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class GrantIssuerTest {
    private static final class FakeBudget implements IoBudget {
        long reservedBytes;
        long delayNanos;
        int requestBytes = 4096;

        @Override
        public long reserveBytes(Kind kind, long byteCount) {
            reservedBytes += byteCount;
            return delayNanos;
        }

        @Override
        public int getRequestBytes() {
            return requestBytes;
        }
    }

    @Test
    void chargesEveryReportAndAnswersOnlyWithADelayOrAnotherRequestSize() {
        FakeBudget budget = new FakeBudget();
        GrantIssuer issuer = new GrantIssuer(budget);
        Usage usage = new Usage(Kind.WRITE, 100);

        assertThat(issuer.chargeUsage(usage)).contains(new Grant(Kind.WRITE, 0, 4096));
        assertThat(issuer.chargeUsage(usage)).isEmpty();
        budget.delayNanos = 7;
        assertThat(issuer.chargeUsage(usage)).contains(new Grant(Kind.WRITE, 7, 4096));
        assertThat(issuer.chargeUsage(usage)).contains(new Grant(Kind.WRITE, 7, 4096));
        budget.delayNanos = 0;
        assertThat(issuer.chargeUsage(usage)).isEmpty();
        budget.requestBytes = 8192;
        assertThat(issuer.chargeUsage(usage)).contains(new Grant(Kind.WRITE, 0, 8192));
        assertThat(budget.reservedBytes).isEqualTo(600);
    }

    @Test
    void workerReportsReadsHalfAsOftenAsWrites() {
        List<Usage> reports = new ArrayList<>();
        RemoteIoBudget budget = new RemoteIoBudget(reports::add, () -> 0);
        for (int count = 0; count < 2; count++) {
            assertThat(budget.reserveBytes(Kind.WRITE, 1 << 20)).isZero();
            assertThat(budget.reserveBytes(Kind.READ, 1 << 20)).isZero();
        }
        assertThat(reports)
                .containsExactly(
                        new Usage(Kind.WRITE, 1 << 20), new Usage(Kind.WRITE, 1 << 20), new Usage(Kind.READ, 2 << 20));
    }
}
