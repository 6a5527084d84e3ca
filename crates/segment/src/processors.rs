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

/// The cores to which this process's control group is limited, if it is.
pub fn quota() -> Option<f64> {
    let groups = read_to_string("/proc/self/cgroup").ok()?;
    let group_of = |controller: &str| {
        let mut groups = groups.lines().filter_map(|line| line.split_once(':')?.1.split_once(':'));
        groups.find(|(controllers, _)| controllers.split(',').any(|name| name == controller)).map(|(_, path)| path)
    };
    let limit = match group_of("cpu") {
        Some(path) => {
            let read = |name| read_to_string(format!("/sys/fs/cgroup/cpu{path}/cpu.cfs_{name}_us")).ok();
            read("quota")? + &read("period")?
        }
        None => read_to_string(format!("/sys/fs/cgroup{}/cpu.max", group_of("")?)).ok()?,
    };
    let mut numbers = limit.split_whitespace().map(|number| number.parse::<u32>().ok());
    Some(f64::from(numbers.next()??) / f64::from(numbers.next()??))
}

/// The time of the processors on which this process may run, whoever used it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Ticks {
    pub processors: u32,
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
    fn only_the_processors_that_this_process_may_use_count() {
        let stat = "cpu  180 0 10 100 10 0 0 0 0 0\n\
                    cpu0 90 0 5 0 5 0 0 0 0 0\n\
                    cpu1 0 0 0 100 0 0 0 0 0 0\n\
                    cpu2 90 0 5 0 5 0 0 0 0 0\n\
                    intr 7";
        let on = |list| Ticks::parse(stat, &format!("Cpus_allowed:\t7\nCpus_allowed_list:\t{list}\n")).unwrap();
        assert_eq!(on("0,2"), Ticks { processors: 2, idle: 10, total: 200 });
        assert_eq!(on("0,2").busy_since(Ticks::default()), 0.95);
        assert!(on("0-2").busy_since(Ticks::default()) < 0.7);
        assert!(Ticks::now().total > 0);
    }
}
