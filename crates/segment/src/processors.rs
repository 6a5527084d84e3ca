//! What the kernel says of the processors on which this process may run.

use std::fs::read_to_string;
use std::time::Duration;

use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;

/// The processor time that this process has used.
pub fn own_time() -> Duration {
    let microseconds = |usage: nix::sys::resource::Usage| (usage.user_time() + usage.system_time()).num_microseconds();
    Duration::from_micros(getrusage(UsageWho::RUSAGE_SELF).map_or(0, microseconds) as u64)
}

/// The limit on this process's control group.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Quota {
    /// A hash of the group's name.
    pub group: u64,
    pub cores: f64,
    /// The length of all the periods in which the group has used it up.
    pub exhausted: Duration,
}

impl Quota {
    pub fn now() -> Option<Quota> {
        let groups = read_to_string("/proc/self/cgroup").ok()?;
        let group_of = |controller: &str| {
            let mut groups = groups.lines().filter_map(|line| line.split_once(':')?.1.split_once(':'));
            groups.find(|(controllers, _)| controllers.split(',').any(|name| name == controller)).map(|(_, path)| path)
        };
        let folder = group_of("cpu").map(|path| format!("cpu{path}")).or(group_of("").map(String::from))?;
        let read = |name| read_to_string(format!("/sys/fs/cgroup/{folder}/cpu.{name}")).ok();
        let limit = read("max").or_else(|| Some(read("cfs_quota_us")? + &read("cfs_period_us")?))?;
        Quota::parse(model::xxh3::hash(folder.as_bytes(), 0), &limit, || read("stat"))
    }

    /// `limit` has the quota and its period, in microseconds.
    fn parse(group: u64, limit: &str, stat: impl FnOnce() -> Option<String>) -> Option<Quota> {
        let mut numbers = limit.split_whitespace().map(|number| number.parse::<u32>().ok());
        let quota = numbers.next()??;
        let period = numbers.next()??;
        let periods: u64 = stat()?.lines().find_map(|line| line.strip_prefix("nr_throttled "))?.parse().ok()?;
        let exhausted = Duration::from_micros(periods * u64::from(period));
        Some(Quota { group, cores: f64::from(quota) / f64::from(period), exhausted })
    }
}

/// The time of the processors on which this process may run, whoever used it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Ticks {
    pub processors: u32,
    pub first_processor: u64,
    idle: u64,
    total: u64,
}

impl Ticks {
    pub fn now() -> Ticks {
        let [stat, status] = ["/proc/stat", "/proc/self/status"].map(read_to_string);
        Ticks::parse(&stat.unwrap_or_default(), &status.unwrap_or_default()).unwrap_or_default()
    }

    fn parse(stat: &str, status: &str) -> Option<Ticks> {
        let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"))?;
        let parse_range = |text: &str| {
            let (first, last) = text.split_once('-').unwrap_or((text, text));
            Some(first.parse::<u64>().ok()?..=last.parse().ok()?)
        };
        let allowed = list.trim().split(',').map(parse_range).collect::<Option<Vec<_>>>()?;
        let mut ticks = Ticks::default();
        // The first line is the sum of the others.
        for line in stat.lines().skip(1).map_while(|line| line.strip_prefix("cpu")) {
            let numbers: Vec<u64> = line.split(' ').filter_map(|number| number.parse().ok()).collect();
            let [processor, user, nice, system, idle, iowait, irq, softirq, steal] = *numbers.first_chunk()?;
            if allowed.iter().any(|range| range.contains(&processor)) {
                ticks.first_processor = if ticks.processors == 0 { processor } else { ticks.first_processor };
                ticks.processors += 1;
                ticks.idle += idle + iowait;
                ticks.total += user + nice + system + idle + iowait + irq + softirq + steal;
            }
        }
        Some(ticks)
    }

    /// The fraction of the time for which they were not idle.
    pub fn busy_since(self, earlier: Ticks) -> f64 {
        let total = self.total.saturating_sub(earlier.total);
        total.saturating_sub(self.idle.saturating_sub(earlier.idle)) as f64 / total.max(1) as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quota_is_read_from_either_version_of_control_groups() {
        let parse =
            |limit| Quota::parse(1, limit, || Some("nr_periods 90\nnr_throttled 30\nthrottled_usec 7\n".into()));
        let half = Quota { group: 1, cores: 0.5, exhausted: Duration::from_secs(3) };
        assert_eq!(["50000 100000\n", "50000\n100000\n"].map(parse), [Some(half); 2]);
        assert_eq!(["max 100000\n", "-1\n100000\n"].map(parse), [None; 2]);
    }

    #[test]
    fn only_the_processors_that_this_process_may_use_count() {
        let stat = "cpu  180 0 10 100 10 0 0 0 0 0\n\
                    cpu0 90 0 5 0 5 0 0 0 0 0\n\
                    cpu1 0 0 0 100 0 0 0 0 0 0\n\
                    cpu2 90 0 5 0 5 0 0 0 0 0\n\
                    intr 7";
        let on = |list| Ticks::parse(stat, &format!("Cpus_allowed:\t7\nCpus_allowed_list:\t{list}\n")).unwrap();
        assert_eq!(on("0,2"), Ticks { processors: 2, first_processor: 0, idle: 10, total: 200 });
        assert_eq!(on("0,2").busy_since(Ticks::default()), 0.95);
        assert!(on("0-2").busy_since(Ticks::default()) < 0.7);
        assert!(Ticks::now().total > 0);
    }
}
